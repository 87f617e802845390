# Grants
