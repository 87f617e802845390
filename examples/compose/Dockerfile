FROM parts
COPY app.py /app.py
USER 1000
CMD ["python3", "/app.py"]
