/** Changes lanes and tokens, by revisions of the configuration. */
package dev.allot.gateway.lane;
