/** An application as users write them, with Lombok, Kotlin and Spring, for the tests to run. */
package com.shop;
