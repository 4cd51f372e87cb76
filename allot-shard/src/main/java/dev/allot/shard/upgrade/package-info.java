/** Reads what data formats 1 to 4 stored of jobs, and makes records of it. */
package dev.allot.shard.upgrade;
