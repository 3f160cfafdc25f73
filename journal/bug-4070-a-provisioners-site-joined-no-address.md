# Bug 4070: a provisioner's site never joined its further address

Status: fixed. Found by a tester of the operator's tools.

A provisioner gave a new site's first server a further address. The root's folder later listed the site, but with no address, so the published list lacked it, and so did that site's next server.

A folder that learns of a new site from the group now places it by the rule that the provisioner used, in the order of the sites' ids. That needs no change of format. To record the choice in the directory would have needed a new group version, and would have had the root sign what any server can write.

The two agree only if they have the same further addresses, so issue provisioners again after `init --update`, as it advises. A site that the folder already lists is left as it is, since an operator may have chosen that.

`a_site_that_was_added_elsewhere_joins_the_address_that_it_was_given_there` shows it.
