/** Plain classes, arrays and monitors, shared between real nodes. */
package io.oneheap.systemtests.objects;
