/** Programs that use only unshared objects, to time with the agent and without. */
package com.work;
