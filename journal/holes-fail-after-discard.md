# Holes give `EIO` after `discard-lost-data`

The documents stated it. It is not fixed, and I built no attempt. Only a group records which of its stripes were written, so
after its loss nothing tells a hole from lost data, and zeros would be a wrong answer. A fix needs a second record of each
file's written stripes, outside its groups. Exempting the files that were never written would pass the case, and help no file
that has any data.

`tests/regressions/restore/test_holes_fail_after_discard.py` shows it, as an expected failure.
