# This probes `template build` as a tenant, the tenant's quotas, and a backup beside slow guests or onto a full disk.
source "$(dirname "$0")/common.sh"
up c
admin=$TORPOR_TOKEN
ok tenant create t --actors 2
ok template share base --pages
TORPOR_TOKEN=$(torpor token create --tenant t)
quota() { curl -s -X PATCH -H "Authorization: Bearer $admin" -d "{\"quotas\": {$1}}" "$TORPOR_URL/v1/tenants/t" >/dev/null; }
built() {
	ok template build t-app x --build-egress '' "${@:2}"
	ok actor create t-a --template t-app
	in_actor t-a "$1" | xargs
	ok actor delete t-a
}
mkdir -p x/src/{sub,skip}; echo 1 >x/src/a; echo 2 >x/src/sub/b; echo 3 >x/src/skip/c; echo 4 >x/src/skip/keep; ln -s a x/src/link
printf '\xef\xbb\xbfsrc/skip\r\n!src/skip/keep\r\n' >x/.dockerignore
cat >x/Dockerfile <<'END'
ARG V=one
FROM base AS first
ARG V
RUN echo $V >/v && echo gone >/gone
FROM base
ENV A=1
ENV A=2 B=$A C="x y"
WORKDIR /app
WORKDIR sub
COPY --chown=12:34 src .
COPY --from=first /v /v
RUN echo "${V:-unset}" >/scope && rm /usr/bin/tac
RUN --mount=type=secret,id=s cat /run/secrets/s >/dev/null 2>&1 || true
COPY <<EOT /here
$A
EOT
USER 12
END
same "a first build" "$(built 'echo $A $B $C; pwd; id -u; cat /v /scope /here link; ls skip; stat -c %u:%g a sub; ls /gone /usr/bin/tac /run/secrets/s 2>/dev/null' \
	--secret id=s,src=x/src/a)" "2 1 x y /app/sub 12 one unset 2 1 keep 12:34 12:34"
same "another argument" "$(built 'cat /v' --build-arg V=two)" two
cp -p x/src/a was; echo 9 >x/src/a; touch -r was x/src/a
same "an edit of the same size and time" "$(built 'cat a /v')" "9 one"
chmod 755 x/src/a; same "another mode" "$(built 'stat -c %a a')" 755
ln -sf sub/b x/src/link; same "another link" "$(built 'cat link')" 2
mv x/src/a x/src/z; mkdir x/src/e; same "a new name and an empty folder" "$(built ls)" "e link skip sub z"
echo 'RUN exit 3' >>x/Dockerfile; no template build t-app x
ok actor create t-old --template t-app
sed -i 's/exit 3/echo new >z/' x/Dockerfile
same "a build under the same name" "$(built 'cat z')" new
ok template cache --clear
same "an actor that had not run before that" "$(in_actor t-old 'cat z')" 9

for i in $(seq 12); do torpor actor fork t-old "t-f$i" >/dev/null 2>&1 & forks+=($!); done; wait "${forks[@]}"
same "forks that race for a quota" "$(torpor actor list | grep -c '^t-')" 2
ok actor export t-old old.tar --files
quota '"actors": 9, "stored_bytes": 1000'; sleep 5
no actor exec t-old -- true
no actor snapshot t-old t-snap
no actor fork t-old t-late
no actor import t-late2 old.tar --template base
no template build t-app x
ok actor export t-old old.tar --files
quota '"stored_bytes": 0'; sleep 5
same "an actor whose tenant was full" "$(in_actor t-old 'cat z')" 9

TORPOR_TOKEN=$admin
mkdir small; mount -t tmpfs -o size=20M none small
no backup create small/b --dir "$dir"
umount small
ok backup create b --dir "$dir"; echo "$out"
