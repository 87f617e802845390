package protocol

// DefaultPath is a guest's PATH if its template sets none.
const DefaultPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// RestorePath is one line for a login shell that has read its profiles. In most images /etc/profile replaces PATH with the
// system's folders. This puts $TORPOR_PATH back before those, and after what the profiles have added in front of them.
const RestorePath = `case :$PATH: in *:"${TORPOR_PATH-$PATH}":*) ;; *) ` +
	`_all=:$PATH; _own=${_all%%:/usr/local/sbin:*}; _own=${_own%%:/usr/local/bin:*}; _own=${_own%%:/usr/bin:*}; ` +
	`PATH=$_own:$TORPOR_PATH${_all#"$_own"}; PATH=${PATH#:};; esac; unset TORPOR_PATH _all _own`
