/**
 * The application of the workload {@code shop}, as a team would write it: with lists, maps,
 * records, decimals and dates, and no thought for what OneHeap does fastest.
 */
@NullMarked
package com.larkspur.bench.shop;

import org.jspecify.annotations.NullMarked;
