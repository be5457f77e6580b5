# A deep directory tree made `restore namespace` time out

**Found by** a repeated run of the regression cases on a busy machine.

**Symptom.** The command reported that no metadata leader had answered within 30 s.

**Cause.** A page of `ListFiles` built the path of each of its directories, also of those without files, whose paths do not
count towards the page's size limit. At a depth of 4,200, one page could exceed the timeout of each attempt.

**Fix.** A path is built for the first file of a directory. The leader's processor time for that restore fell from 6.3 to 0.6 s.

**Test.** The regression case `one_file_blocks_restore`. Without the fix, it fails only on a busy machine.

**Cost.** None.
