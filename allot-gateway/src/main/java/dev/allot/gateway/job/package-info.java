/** The calls that read and change jobs. */
package dev.allot.gateway.job;
