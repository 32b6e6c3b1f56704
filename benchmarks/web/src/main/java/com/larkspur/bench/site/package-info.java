/** The shop as a web site of its own, which runs with OneHeap or on one plain JVM. */
@NullMarked
package com.larkspur.bench.site;

import org.jspecify.annotations.NullMarked;
