# This probes the cold tier together with forks, rewinds, exports, quotas, backups and growth.
source "$(dirname "$0")/common.sh"
up c --cold-after 1s --cold-store "$(bucket cold)"
files='cd /w; find . -printf "%p %y %m %U %n %l\n" | sort | md5sum; find . -type f -print0 | sort -z | xargs -0 md5sum | md5sum'
files+="; python3 -c 'import os; print(os.getxattr(\"f\", \"user.k\"), os.stat(\"old\").st_mtime_ns)'"
state() { in_actor "$1" "$files; cat /dev/shm/m"; }
change() { in_actor "$1" 'head -c 9M /dev/urandom >/w/f; echo $RANDOM >/dev/shm/m'; }
chill() {
	ok actor pause "$1"
	for _ in $(seq 60); do torpor actor show "$1" --json | grep -q cold_bytes && return; sleep 0.3; done
	echo "NOT COLD: $1"
}

ok tenant create t --actors 3
admin=$TORPOR_TOKEN
tenant=$(torpor token create --tenant t)
ok template share base --pages
TORPOR_TOKEN=$tenant
ok actor create t-a --template base
in_actor t-a 'mkdir /w; cd /w; touch f $(printf "\xff\xfe") "a
b" .wh.f $(printf "n%.0s" {1..250}); ln f hard; ln -s /none dangling; mkfifo pipe; truncate -s 20M sparse; mkdir -m 1777 empty
touch -d "1969-01-01 0:0:0.123456789" old; chown 3000000 old; chmod 4750 old; python3 -c "import os; os.setxattr(\"f\", \"user.k\", bytes(3))"'
change t-a; first=$(state t-a); chill t-a
ok actor snapshot t-a t-first
ok actor fork t-a t-f
ok actor export t-a a.actor
ok actor export t-a a.tar --files
change t-a; second=$(state t-a); chill t-a
ok actor snapshot t-a t-second
ok actor rewind t-a t-first
ok template delete t-first
same "a rewind to a cold snapshot that is then deleted" "$(state t-a)" "$first"
ok actor import t-files a.tar --template base
same "an import of files" "$(in_actor t-files "$files")" "$(head -3 <<<"$first")"
diff <(in_actor t-a 'ls -lbn /w') <(in_actor t-files 'ls -lbn /w')
no actor import t-more a.tar --template base
no actor import other a.tar --template base
no actor fork t-a t-more
no actor rewind t-f t-second
TORPOR_TOKEN=$admin
no actor import t-more a.actor
no actor import t-a a.actor
head -c -1 a.actor >cut; no actor import cut cut
head -c 5000000 a.tar >cut; no actor import cut cut --template base
python3 -c 'import tarfile; print([m.offset for m in tarfile.open("a.tar")][-3])' >offset
head -c "$(cat offset)" a.tar >cut; no actor import cut-between-files cut --template base
: >cut; no actor import empty cut --template base
echo precious >kept; no actor export nobody kept; same "a failed export leaves its file alone" "$(cat kept)" precious
ok actor import whole a.actor
same "an import with memory" "$(state whole)" "$first"
for id in whole t-files cut-between-files empty; do torpor actor delete $id >/dev/null 2>&1; done
rm cut a.actor

timeout -s KILL 2 torpor backup create "$(bucket cold)" --dir "$dir" --rate 5MiB
ok backup create "$(bucket cold)" --dir "$dir" & other=$!
ok backup create "$(bucket cold)" --dir "$dir"; wait $other
torpor backup list "$(bucket cold)" --secret-file c/secret
ok backup check "$(bucket cold)" --secret-file c/secret
own=$(dirname "$(find "$dir" -maxdepth 3 -name packs -not -path '*cache*' | head -1)")
down; up c --nodes 3
same "a cold fork after growth" "$(state t-f)" "$first"
ok actor rewind t-a t-second
same "a rewind after growth" "$(state t-a)" "$second"
sleep 3; curl -s -H "Authorization: Bearer $admin" "${TORPOR_URL%%,*}/metrics" | grep ^torpor_cold_bucket_shared
ok actor delete t-a; ok actor delete t-f; ok template delete t-second
ok store check --dir "$dir"
down
no backup restore "$(bucket cold)" --dir c --secret-file c/secret
ok backup restore "$(bucket cold)" --dir r --secret-file c/secret
rm -rf c; up r --cold-after 1s --cold-store "$(bucket cold)"
TORPOR_TOKEN=$tenant
same "a restored actor" "$(state t-a)" "$first"
chill t-a
ok actor rewind t-a t-second
ok template delete t-second
same "a rewind after a restore" "$(state t-a)" "$second"
ok actor delete t-a
same "a restored fork" "$(state t-f)" "$first"
chill t-f
same "that fork, cold again" "$(state t-f)" "$first"

own=$dir/${own#"$top"/c/}
no backup create "$own" --dir "$dir"
change t-f; third=$(state t-f); ok actor snapshot t-f t-third; ok actor pause t-f
no backup prune "$own" --keep 1 --secret-file r/secret
ok store check --dir "$dir"
same "an actor after a backup into its own store" "$(state t-f)" "$third"
