# The tail of small wakes
