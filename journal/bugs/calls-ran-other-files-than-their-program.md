# Calls ran older or newer files than their program (calls-6, calls-7, part of N62)

**Found by.** A model tester of the clients.

**How it showed.** Calls missed a package's new data file and an edited submodule. They also ran an edit that the program had never loaded. Zipped modules did not travel.

**Cause.** Each `Executor` listed and read a package once, at its first call.

**Fix.** `import allot` reads the own modules so far, and adds a finder that reads each later one as it is imported. Calls get that source. Folders and all other files are watched, and a package is listed again when one changes. A file that changed between the process's start and its first reading is compared with the loaded functions and the compiled file, and refused if it differs.

**What else was weighed.** Refusing every edit would end a long run because someone saved a file, and would still need the moment of the import.

**Cost.** Each import makes one more search of the program's own folders, and their sources stay in memory. Each task costs a `stat` of every folder and unloaded file of the packages.

**Left.** With no compiled file, an edit to a constant between a module's import and `import allot` goes unseen. A pool with no file store imports what is on disk, as a local pool that spawns does.

**Tests.** `test_local_modules.py`.
