/** Larkspur Rail's web shop. Carts are web sessions, and trains are one root in the heap. */
@NullMarked
package com.larkspur.shop;

import org.jspecify.annotations.NullMarked;
