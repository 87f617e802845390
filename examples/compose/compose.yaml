services:
  db:
    image: parts
    user: postgres
    environment: {PGDATA: /data/db}
    volumes: ["data:/data"]
    command:
      - sh
      - -ec
      - |
        [ -d $$PGDATA ] || { initdb --no-sync --auth=trust; echo 'host all all samenet trust' >>$$PGDATA/pg_hba.conf; }
        exec postgres -k /tmp -c listen_addresses='*' -c jit=off
    healthcheck: {test: [CMD, pg_isready, --host=127.0.0.1], interval: 2s, retries: 100}
  app:
    build: .
    ports: ["8080:8080"]
    depends_on:
      db: {condition: service_healthy}
volumes:
  data:
