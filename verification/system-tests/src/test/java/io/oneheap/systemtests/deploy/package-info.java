/** The archive's files for Docker, Kubernetes, Prometheus and Grafana. */
package io.oneheap.systemtests.deploy;
