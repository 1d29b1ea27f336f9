# Build from the unpacked tarball's top directory:
#   docker build -f deploy/Dockerfile -t genpin:0.8.0 .
FROM debian:12-slim
# The S3 store's HTTPS needs the public certificate authorities.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && install -d -o 10001 -g 10001 /var/lib/genpin
COPY bin /opt/genpin/bin
COPY lib /opt/genpin/lib
COPY licenses /opt/genpin/licenses
COPY LICENSE /opt/genpin/
ENV PATH=/opt/genpin/bin:$PATH
USER 10001:10001
ENTRYPOINT ["genpin"]
