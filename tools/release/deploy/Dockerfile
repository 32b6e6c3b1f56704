# One OneHeap server, and the oneheap command. Build it in the unpacked archive:
#   docker build --file deploy/Dockerfile --tag oneheap .
FROM eclipse-temurin:17-jre-jammy

RUN useradd --uid 10001 --user-group oneheap && install -d -o oneheap -g oneheap -m 700 /var/lib/oneheap
COPY oneheap LICENSE NOTICE /opt/oneheap/
COPY lib /opt/oneheap/lib/
ENV PATH=/opt/oneheap:$PATH

ENV ONEHEAP_DATA_DIR=/var/lib/oneheap/data
ENV ONEHEAP_LISTEN=0.0.0.0:7800
ENV ONEHEAP_HTTP=0.0.0.0:7880
ENV ONEHEAP_PROBES=0.0.0.0:7881
EXPOSE 7800 7880 7881

VOLUME /var/lib/oneheap
USER 10001
ENTRYPOINT ["/opt/oneheap/oneheap"]
CMD ["server", "--config", "/etc/oneheap/oneheap.conf"]
