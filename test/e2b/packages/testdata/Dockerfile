FROM e2bdev/base
RUN echo by the build >/tmp/made
