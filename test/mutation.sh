# shellcheck shell=bash
# Applies mutations through "go test -overlay", one on each core. A script sources this file in the repository's root,
# with an optional name pattern as its first argument. It sets source_directory, and defines
# "run_mutation NAME DIRECTORY [ARGUMENT...]", which finds the overlay in DIRECTORY/overlay.json.
# With DRY_RUN=1, it only checks that each mutation still applies to its source file.

name_pattern=${1:-.}
job_count=${JOBS:-$(getconf _NPROCESSORS_ONLN)}
work_directory=$(mktemp -d)
trap 'wait; rm -rf "$work_directory"' EXIT
mutation_count=0

# added_edits has the FILE, ORIGINAL and REPLACEMENT of each edit that the next mutation makes besides its own.
added_edits=()

is_dry_run() { [[ -n ${DRY_RUN:-} ]]; }

# add_edit FILE ORIGINAL REPLACEMENT makes the next mutation revert a second protection, in another file.
add_edit() { added_edits+=("$@"); }

# check_mutation NAME FILE ORIGINAL REPLACEMENT [ARGUMENT...]
check_mutation() {
	local name=$1 edits=("${@:2:3}" "${added_edits[@]}") replacements='' index file source directory
	added_edits=()
	[[ $name =~ $name_pattern ]] || return 0
	mutation_count=$((mutation_count + 1))
	directory=$work_directory/$mutation_count
	mkdir "$directory"
	for ((index = 0; index < ${#edits[@]}; index += 3)); do
		file=$source_directory/${edits[index]}
		source=$(<"$file")
		if [[ $source != *"${edits[index + 1]}"* ]]; then
			echo "| $name | no longer applies to $file | |" >"$directory/row"
			return
		fi
		printf '%s\n' "${source/"${edits[index + 1]}"/"${edits[index + 2]}"}" >"$directory/mutant$index.go"
		replacements+="${replacements:+, }\"$PWD/$file\": \"$directory/mutant$index.go\""
	done
	if is_dry_run; then
		touch "$directory/row" "$directory/detected"
		return
	fi
	printf '{"Replace": {%s}}' "$replacements" >"$directory/overlay.json"
	while (($(jobs -pr | wc -l) >= job_count)); do
		wait -n || true
	done
	run_mutation "$name" "$directory" "${@:5}" >"$directory/row" &
}

# report_mutations HEADER prints the rows in order, and fails unless every mutation was detected.
report_mutations() {
	local index exit_status=0
	is_dry_run || printf '%s\n|---|---|---|\n' "$1"
	wait
	for ((index = 1; index <= mutation_count; index++)); do
		cat "$work_directory/$index/row"
		[[ -e $work_directory/$index/detected ]] || exit_status=1
	done
	return $exit_status
}
