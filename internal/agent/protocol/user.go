package protocol

// OnlyGroup may follow the UID:GID of a template's user. Its commands then get none of the other groups that /etc/group lists for it.
const OnlyGroup = ":only"
