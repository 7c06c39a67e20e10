// Package redact removes secrets from text that is printed.
package redact

import (
	"regexp"
	"strconv"
	"strings"
)

// Placeholder stands for a secret, as in url.URL.Redacted.
const Placeholder = "xxxxx"

var passwordPattern = regexp.MustCompile(`(?s)^([^/]*://[^:/]*:|[^:/]*:)(.*)@`)

// FindPassword returns the password of a URL, or "". Unlike package url, it accepts an
// invalid URL, such as one without a scheme or with an unescaped password.
func FindPassword(url string) string {
	match := passwordPattern.FindStringSubmatch(url)
	if match == nil || !strings.Contains(match[1], "://") && strings.HasPrefix(match[2], "//") {
		return ""
	}
	return match[2]
}

// RemovePassword replaces the result of FindPassword.
func RemovePassword(url string) string { return ReplacePassword(url, FindPassword(url)) }

// ReplacePassword replaces password in each URL that text contains, also in one formatted with %q.
func ReplacePassword(text, password string) string {
	if password == "" {
		return text
	}
	const replacement = ":" + Placeholder + "@"
	delimited := ":" + password + "@"
	return strings.NewReplacer(delimited, replacement, strings.Trim(strconv.Quote(delimited), `"`), replacement).Replace(text)
}
