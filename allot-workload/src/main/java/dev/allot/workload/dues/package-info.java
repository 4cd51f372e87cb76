/** Works out what each lane of a workload is due, for the judge and for the twin. */
package dev.allot.workload.dues;
