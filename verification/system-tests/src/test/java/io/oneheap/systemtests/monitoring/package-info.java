/** What operators see: metrics, probes, the console, objects and locks. */
package io.oneheap.systemtests.monitoring;
