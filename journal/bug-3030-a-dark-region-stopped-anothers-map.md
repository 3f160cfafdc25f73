# Bug 3030: a dark region stopped another's map

Status: fixed. Found by a review from a fleet's side.

With the control group's region dark, a reader of another region could query its vans, but could not list or export them.

Both begin with the list of roots, and a server's directory may have missed a new site. So that list needs the word of the control group, or else of every root, each of which refuses a caller that knows fewer roots than it does. A dark region takes away both.

| Option | Outcome |
|---|---|
| Answer from this server's directory | A server that has missed a site gives a short export, which was a bug before |
| Spread the control group over regions | Of two regions, one still has its majority |
| Ask only the roots that the reader reaches | Built. It changes no message between servers |

A reader that is limited to regions, or to a list, now needs the control group or all of its own roots.
That is weaker than before in one way: with the control group down, a list is short if the server that was called and the leaders of all those roots have missed a new site, and those are now fewer. [Bug 3621](bug-3621-a-list-could-miss-a-new-site.md) closed that. If a reader's own list of vehicles has a prefix that the server lacks, every root is asked as before.

A reader of the whole fleet is still refused, since half a fleet must not pass for all of it.

`answers/dark_region_stops_anothers_map.py` shows both.
