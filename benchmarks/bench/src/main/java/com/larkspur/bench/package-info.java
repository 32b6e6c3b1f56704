/** Sections that only benchmarks use. They are in Larkspur's package so that they are woven. */
@NullMarked
package com.larkspur.bench;

import org.jspecify.annotations.NullMarked;
