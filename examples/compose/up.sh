#!/bin/sh -e
# Starts Docker, the app and its database, and returns once the app answers.
cd /app
if ! docker info >/dev/null 2>&1; then
	mount -t tmpfs -o mode=755 run /run # No pid file or socket then outlives a reboot.
	setsid dockerd >/var/log/dockerd.log 2>&1 </dev/null &
	until docker info >/dev/null 2>&1; do
		kill -0 $! 2>/dev/null || { tail /var/log/dockerd.log >&2; exit 1; }
		sleep 0.2
	done
fi
docker image inspect parts >/dev/null 2>&1 || docker import /image.tar parts
docker-compose up --detach
until curl --silent --fail --output /dev/null localhost:8080; do sleep 0.2; done
